"""A nightly sales report: schedule, plan, extract, transform with checkpoints, fan in, report.

No handler deduplicates, so one lost or repeated step would change the report.
"""

import argparse
import datetime
import json
import random
import threading
import time
from collections import Counter

import wayline

REGIONS = ["north", "east", "south", "west", "online", "wholesale"]
PRODUCTS = ["bolts", "nuts", "screws", "washers"]
ORDERS_PER_REGION = 10_000
ORDERS_PER_BATCH = 1_000
ORDERS_PER_CHECKPOINT = 100
BATCH_OFFSETS = range(0, ORDERS_PER_REGION, ORDERS_PER_BATCH)


def query_orders(date, region):
    """Stands for the source database. An order is a product, a quantity and a price in cents."""
    generator = random.Random(f"{date}/{region}")
    return [
        (generator.choice(PRODUCTS), generator.randint(1, 50), generator.randint(5, 900))
        for _ in range(ORDERS_PER_REGION)
    ]


def format_name(*parts):
    return "/".join(map(str, ["sales", *parts]))


def encode_json(value):
    return json.dumps(value, sort_keys=True).encode()


def configure_pipeline(client):
    # The source database takes two queries at a time, from all queues that name this limit.
    client.put_limit("sales-database", max_concurrent=2)
    client.get_queue("sales/extract").configure(limits=["sales-database"])
    client.put_schedule("sales", cron="0 2 * * *", time_zone="UTC", queue="sales/plan")


def plan_run(client, task):
    # The occurrence names the run, so a late or repeated attempt starts the same one.
    start_run(client, task.attributes["wayline.occurrence"].partition("T")[0])


def start_run(client, date):
    """Each call is idempotent, so a worker may crash in this, and a backfill may repeat it."""
    group = client.get_group(format_name(date))
    group.create([wayline.FollowUp("sales/report", date.encode(), key=format_name(date, "report"))])
    client.get_queue("sales/extract").enqueue_batch(
        wayline.NewMessage(
            encode_json([date, region]),
            key=format_name(date, region),
            group=group.name,
            unique_id=format_name(date, region),
            unique_for=14 * 24 * 3600,
        )
        for region in REGIONS
    )
    group.close()


def extract_region(task, failing_region=None):
    """Fans out. The batches join the task's group, so the report waits for them too."""
    date, region = json.loads(task.body)
    if region == failing_region:
        raise wayline.PermanentError(f"the orders of {region} have an unknown column")
    orders = query_orders(date, region)
    return wayline.Completion(
        follow_ups=[
            wayline.FollowUp(
                "sales/transform",
                encode_json(orders[offset : offset + ORDERS_PER_BATCH]),
                key=format_name(date, region, offset),
            )
            for offset in BATCH_OFFSETS
        ]
    )


def transform_batch(task):
    """Sums the revenue of each product. After a crash, the next attempt resumes its checkpoint."""
    orders = json.loads(task.body)
    state = task.read_progress()
    checkpoint = json.loads(state.data) if state else {"order_count": 0, "revenue": {}}
    if state:
        print(f"{task.key} resumes at order {checkpoint['order_count']}", flush=True)
    revenue = Counter(checkpoint["revenue"])
    for offset in range(checkpoint["order_count"], len(orders), ORDERS_PER_CHECKPOINT):
        chunk = orders[offset : offset + ORDERS_PER_CHECKPOINT]
        for product, quantity, price in chunk:
            revenue[product] += quantity * price
        task.write_state(encode_json({"order_count": offset + len(chunk), "revenue": revenue}))


def write_report(client, task):
    """Fans in. The group enqueues this task once, after every batch's last checkpoint."""
    order_count, revenue = 0, Counter()
    for region in REGIONS:
        for offset in BATCH_OFFSETS:
            state = client.read_state(format_name(task.body.decode(), region, offset))
            checkpoint = json.loads(state.data)
            order_count += checkpoint["order_count"]
            revenue.update(checkpoint["revenue"])
    return wayline.Completion(encode_json({"order_count": order_count, "revenue": revenue}))


def run_worker(client, failing_region):
    worker = wayline.Worker(client, concurrency=6)
    handlers = {
        "sales/plan": lambda task: plan_run(client, task),
        "sales/extract": lambda task: extract_region(task, failing_region),
        "sales/transform": transform_batch,
        "sales/report": lambda task: write_report(client, task),
    }
    for queue, handler in handlers.items():
        worker.register_handler(queue, handler, visibility=5)
    worker.run()


def print_progress(run):
    """A dead letter keeps the report waiting, until an operator redrives or skips it."""
    counts = (f"{queue}: {each.done_count} done" for queue, each in run.queues.items())
    print(f"{run.status.pending_count} pending", *counts, sep=", ", flush=True)
    for message in run.awaited_messages:
        if message.state == "dead" and message.attempts:
            worker, error = message.attempts[-1].owner, message.last_error.partition("\n")[0]
            print(f"{message.key} is a dead letter; on {worker}: {error}", flush=True)


def wait_for_report(client, date):
    while (report := client.read_state(format_name(date, "report"))) is None:
        # The group exists once a worker has planned the run.
        for group in client.list_groups(format_name(date)):
            run = client.get_group(group.name).describe()
            print_progress(run)
            if run.status.reason:
                raise SystemExit(f"the group {group.name} cannot finish: {run.status.reason}")
        time.sleep(1)
    return report.data.decode()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "role",
        nargs="?",
        choices=["all", "schedule", "work"],
        default="all",
        help="`schedule` backfills --date and waits for its report, and `work` runs only workers",
    )
    parser.add_argument(
        "--date",
        type=datetime.date.fromisoformat,
        default=datetime.datetime.now(datetime.timezone.utc).date() - datetime.timedelta(days=1),
        help="a past date; default: yesterday",
    )
    parser.add_argument("--failing-region", choices=REGIONS, help="gives the workers a bug")
    arguments = parser.parse_args()
    client = wayline.Client()
    if arguments.role == "work":
        run_worker(client, arguments.failing_region)
        return
    configure_pipeline(client)
    if client.backfill_schedule("sales", arguments.date, arguments.date) == 0:
        parser.error(f"--date is {arguments.date}, whose run at 02:00 UTC is not due yet")
    if arguments.role == "all":
        worker_arguments = [client, arguments.failing_region]
        threading.Thread(target=run_worker, args=worker_arguments, daemon=True).start()
    print(wait_for_report(client, arguments.date))


if __name__ == "__main__":
    main()
