import contextlib
import gc
import inspect
import itertools
import os
import signal
import sys
import threading
import time
import traceback

import pytest
from fake_cluster import DISCONNECT, FREEZE, Reply, create_failure
from support import wait_until

import wayline


def create_grant(valid_for_ms=30_000):
    return {"token": "7", "valid_for_ms": valid_for_ms}


def list_renewer_threads():
    return {thread for thread in threading.enumerate() if thread.name == "wayline-renewer"}


def test_waiting_keeps_one_waiter_id_across_request_ids(fake, fake_client):
    held = create_failure("LEASE_HELD")
    fake.set_replies("acquire", held, held, create_grant())
    with fake_client.lease("key") as lease:
        assert (lease.token, lease.is_valid) == (7, True)
    first_request_id = fake.get_values("acquire", "request_id")[0]
    assert set(fake.get_values("acquire", "waiter_id")) == {first_request_id}
    assert len(set(fake.get_values("acquire", "request_id"))) == 3
    assert fake.get_values("release", "token") == [7]
    assert not lease.is_valid
    assert not lease.wait_for_loss()


def test_validity_counts_from_the_send_time_less_the_drift_margin(fake, fake_client):
    fake.set_replies("acquire", Reply(create_grant(100_000), delay=0.3))
    with fake_client.lease("key", ttl=100) as lease:
        assert 60 < lease.remaining <= 98 - 0.3


def test_loss_is_signalled_without_a_reply_and_is_final(fake, fake_client):
    fake.set_replies("acquire", create_grant(2000))
    fake.set_replies("renew", FREEZE)
    lost = threading.Event()
    lease = fake_client.lease("key", ttl=2)
    lease.add_loss_callback(lost.set)
    time.sleep(max(fake.requests["acquire"][0].received_at + 2 - time.monotonic(), 0))
    assert not lease.is_valid
    assert lost.wait(30)
    with pytest.raises(wayline.LeaseLostError):
        lease.write_state(b"late")
    with pytest.raises(wayline.LeaseLostError, match="no renewal"), lease:
        pass
    assert not fake.requests["state"]


def test_renewal_leaves_a_frozen_server_before_the_lease_ends(fake, fake_client):
    fake.set_replies("acquire", create_grant(3000))
    fake.set_replies("renew", FREEZE, create_grant())
    with fake_client.lease("key", ttl=3) as lease:
        wait_until(lambda: not 0 < lease.remaining <= 3)
        assert lease.is_valid


def test_fenced_renewal_signals_loss(fake, fake_client):
    fake.set_replies("acquire", create_grant(500_000))
    fake.set_replies("renew", create_failure("FENCED"))
    assert fake_client.lease("key", ttl=900).wait_for_loss(30)


def test_grant_that_ended_in_transit_is_never_returned(fake, fake_client):
    fake.set_replies("acquire", create_grant(0), create_grant(0), {**create_grant(), "token": "9"})
    fake.set_replies("renew", create_failure("FENCED"))
    with pytest.raises(wayline.LeaseLostError):
        fake_client.lease("key", wait=0)
    with fake_client.lease("key") as lease:
        assert lease.token == 9


def test_late_grant_is_renewed_before_it_is_returned(fake, fake_client):
    fake.set_replies("acquire", create_grant(1))
    fake.set_replies("renew", create_grant())
    with fake_client.lease("key", wait=0) as lease:
        assert lease.remaining > 10


@pytest.mark.parametrize("is_released", [True, False])
def test_renewal_ends_with_a_released_or_abandoned_handle(fake, fake_client, is_released):
    fake.set_replies("acquire", create_grant(900_000))
    other_threads = list_renewer_threads()
    lease = fake_client.lease("key", ttl=900)
    wait_until(lambda: list_renewer_threads() - other_threads)
    (thread,) = list_renewer_threads() - other_threads
    if is_released:
        lease.release()
    else:
        del lease
        gc.collect()
    wait_until(lambda: not thread.is_alive())


def test_interrupted_acquisition_leaves_no_renewal(fake, fake_client, monkeypatch):
    start_renewer = wayline._renewer.Renewer.start

    def start_and_interrupt(renewer):
        start_renewer(renewer)
        raise KeyboardInterrupt

    monkeypatch.setattr(wayline._renewer, "THREAD_START_DELAY", 900)  # Too long to be used.
    monkeypatch.setattr(wayline._renewer.Renewer, "start", start_and_interrupt)
    fake.set_replies("acquire", create_grant(900_000))
    with pytest.raises(KeyboardInterrupt) as interruption:
        fake_client.lease("key", ttl=900)
    wait_until(lambda: not list_renewer_threads())
    del interruption  # Its traceback referenced the handle until here.


def test_exception_of_the_block_wins_over_a_failed_release(fake, fake_client):
    fake.set_replies("acquire", create_grant())
    fake.set_replies("release", create_failure("FENCED"))
    with pytest.raises(KeyError), fake_client.lease("key"):
        raise KeyError
    with pytest.raises(wayline.LeaseLostError), fake_client.lease("key"):
        pass


def test_each_write_has_a_higher_sequence_and_a_retry_keeps_it(fake, fake_client):
    fake.set_replies("acquire", create_grant())
    fake.set_replies("state", DISCONNECT, create_failure("UNAUTHENTICATED"), {"version": "2"})
    with fake_client.lease("key") as lease:
        with pytest.raises(wayline.OutcomeUnknownError):
            lease.write_state(b"first")
        lease.write_state(b"second", expected_version=0)
        lease.delete_state()
    assert fake.get_values("state", "sequence") == ["2", "2", "3", "4"]
    assert fake.get_values("state", "expected_version") == [None, None, "0", None]


def test_renewal_that_is_fenced_by_its_own_release_is_not_a_loss(fake, fake_client):
    def reply_to_renewal():
        wait_until(lambda: fake.requests["state"])
        return create_failure("FENCED")

    def reply_to_write():
        wait_until(lambda: fake.requests["renew"])
        return Reply({"version": "1"}, delay=0.2)

    fake.set_replies("acquire", create_grant(400_000))
    fake.set_replies("renew", reply_to_renewal)
    fake.set_replies("state", reply_to_write)
    with fake_client.lease("key", ttl=900) as lease:
        lease.write_state_and_release(b"done")
    assert not lease.wait_for_loss()
    assert not fake.requests["release"]


def test_renewal_waits_while_a_release_has_half_of_the_ttl(fake, fake_client):
    fake.set_replies("acquire", create_grant(613_300))  # Its renewal is due after 1 s.
    fake.set_replies("state", Reply({"version": "1"}, delay=1.5))
    with fake_client.lease("key", ttl=900) as lease:
        lease.write_state_and_release(b"done")
    assert not fake.requests["renew"]


def test_lease_is_invalid_while_a_write_that_releases_it_is_in_flight(fake, fake_client):
    validities = []

    def refuse_write():
        validities.append(lease.is_valid)
        return create_failure("VERSION_MISMATCH")

    fake.set_replies("acquire", create_grant())
    fake.set_replies("state", refuse_write)
    with fake_client.lease("key") as lease:
        with pytest.raises(wayline.VersionMismatchError):
            lease.write_state_and_release(b"done")
        validities.append(lease.is_valid)
    assert validities == [False, True]


def test_interrupted_write_that_releases_leaves_the_lease_invalid(fake, fake_client, monkeypatch):
    def interrupt_read(response):
        raise KeyboardInterrupt

    fake.set_replies("acquire", create_grant())
    with fake_client.lease("key") as lease:
        with monkeypatch.context() as patch:
            patch.setattr(wayline._transport.Response, "read_json", interrupt_read)
            with pytest.raises(KeyboardInterrupt):
                lease.write_state_and_release(b"done")
        assert not lease.is_valid
        with pytest.raises(wayline.OutcomeUnknownError):
            lease.check_valid()
    assert fake.get_values("release", "token") == [7]


def test_forked_child_leaves_the_leases_and_sockets_of_its_parent_alone(fake, fake_client):
    fake.set_replies("acquire", create_grant())
    lease = fake_client.lease("key")
    (parent_socket,) = (
        connection.sock
        for endpoint in fake_client._caller._endpoints
        for connection in endpoint._idle_connections
    )
    descriptor = parent_socket.fileno()

    with hold_in_another_thread(lease._renewer._lock, fake_client._caller._budget._lock):
        if (child_id := os.fork()) == 0:
            try:
                signal.alarm(60)
                with pytest.raises(OSError, match="Bad file descriptor"):
                    os.fstat(descriptor)
                assert not lease.is_valid
                assert not list_renewer_threads()
                with lease, pytest.raises(wayline.LeaseLostError, match="parent"):
                    lease.write_state(b"child")
                fake_client.get_lease("from child")
            except BaseException:
                traceback.print_exc()
                os._exit(1)
            os._exit(0)

    assert os.waitpid(child_id, 0)[1] == 0
    assert lease.is_valid
    assert not fake.requests["release"]
    lease.release()
    acquire_port, release_port, child_port = (
        fake.requests[operation][0].client_port for operation in ("acquire", "release", "leases")
    )
    assert acquire_port == release_port != child_port


@contextlib.contextmanager
def hold_in_another_thread(first_lock, second_lock):
    barrier = threading.Barrier(2)

    def hold_locks():
        with first_lock, second_lock:
            barrier.wait()
            barrier.wait()

    threading.Thread(target=hold_locks, daemon=True).start()
    barrier.wait()
    yield
    barrier.wait()


def test_collected_lease_runs_its_loss_callback(fake, fake_client):
    fake.set_replies("acquire", create_grant())
    lost = threading.Event()
    fake_client.lease("key").add_loss_callback(lost.set)
    gc.collect()
    assert lost.wait(20)


def test_signal_handler_writes_during_another_write(fake, fake_client):
    def interrupt_write():
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        wait_until(lambda: len(fake.requests["state"]) > 1)
        return create_failure("SUPERSEDED")

    fake.set_replies("acquire", create_grant())
    fake.set_replies("state", interrupt_write, {"version": "1"}, create_failure("SUPERSEDED"))
    with fake_client.lease("key") as lease:
        previous_handler = signal.signal(signal.SIGUSR1, lambda *_: lease.write_state(b"final"))
        try:
            with pytest.raises(wayline.VersionMismatchError):
                lease.write_state(b"progress")
        finally:
            signal.signal(signal.SIGUSR1, previous_handler)
    assert fake.get_values("state", "sequence")[:2] == ["2", "3"]


def test_write_that_is_interrupted_before_it_is_sent_is_superseded(fake, fake_client, tmp_path):
    class InterruptedPath:
        def __fspath__(self):
            lease.write_state(b"final")  # A signal handler runs on the same thread too.
            return str(tmp_path / "progress")

    (tmp_path / "progress").write_bytes(b"progress")
    fake.set_replies("acquire", create_grant())
    fake.set_replies("state", {"version": "1"})
    with fake_client.lease("key") as lease, pytest.raises(wayline.VersionMismatchError):
        lease.write_state(InterruptedPath())
    assert {request.body for request in fake.requests["state"]} == {b"final"}


@pytest.mark.parametrize(
    "use_lease",
    [
        lambda lease: lease.check_valid(),
        lambda lease: lease.remaining,
        lambda lease: lease.wait_for_loss(0.001),
        lambda lease: lease.write_state_and_release(b""),
    ],
)
def test_exception_after_any_call_leaves_no_lock_held(fake, fake_client, monkeypatch, use_lease):
    """The interpreter delivers an asynchronous exception at a function's entry or after a call."""
    fake.set_replies("acquire", create_grant())
    monkeypatch.setattr(wayline._state, "put_state", lambda *arguments: {"version": 1})

    def raise_at_event(frame, event, argument):
        nonlocal remaining_count
        is_call = event == "call" and not frame.f_code.co_flags & inspect.CO_GENERATOR
        if is_call or (event == "c_return" and argument.__name__ != "close"):
            remaining_count -= 1
            if remaining_count < 0:
                raise KeyboardInterrupt

    def take_locks():
        with contextlib.suppress(wayline.WaylineError):
            lease.write_state_and_release(b"")
        lease._send_release()

    gc.collect()  # A finalizer must not get the exception.
    leases = []
    for event_count in itertools.count():
        lease, remaining_count = fake_client.lease("key"), event_count
        leases.append(lease)
        errors = []  # A stored traceback keeps the generators of its frames open.
        try:
            sys.setprofile(raise_at_event)
            use_lease(lease)
        except KeyboardInterrupt as error:
            errors.append(error)
        finally:
            sys.setprofile(None)
        thread = threading.Thread(target=take_locks, daemon=True)
        thread.start()
        thread.join(20)
        assert not thread.is_alive()
        if not errors:
            break


def test_renewal_thread_that_cannot_start_loses_only_its_own_lease(fake, fake_client, monkeypatch):
    start_thread = wayline._renewer.Renewer.start_thread

    def start_unless_first(renewer):
        if "first" in renewer._name:
            raise RuntimeError("can't start new thread")
        start_thread(renewer)

    monkeypatch.setattr(wayline._renewer.Renewer, "start_thread", start_unless_first)
    fake.set_replies("acquire", create_grant(900_000))
    other_threads = list_renewer_threads()
    first_lease = fake_client.lease("first", ttl=900)
    with fake_client.lease("second", ttl=900):
        assert first_lease.wait_for_loss(20)
        wait_until(lambda: list_renewer_threads() - other_threads)
