"""Behind one address, each connection stands for the server that a load balancer chose."""

import socket

import pytest
from fake_cluster import CLUSTER_TIME_MS, FREEZE, Reply, create_failure

import wayline

TIME = {"time_ms": str(CLUSTER_TIME_MS)}
SHED = {"Wayline-Shed-Fraction": "1"}


def test_listed_server_that_sheds_is_left(fake, fake_client):
    fake.set_replies("leases", Reply(headers=SHED), {})
    for _ in range(3):
        fake_client.get_lease("key")
    first, second, third = (request.port for request in fake.requests["leases"])
    assert first != second == third


@pytest.mark.parametrize("bad_reply", [Reply(headers=SHED), create_failure("UNAVAILABLE")])
def test_bad_server_behind_one_address_is_left_for_a_probed_one(fake, bad_reply):
    fake.set_replies("leases", bad_reply, {})
    fake.set_replies("time", FREEZE, Reply(TIME, headers=SHED), TIME)
    with wayline.Client(fake.endpoints[0]) as client:
        client.get_lease("key")
        client.get_lease("key")
    bad_requests = [fake.requests["leases"][0], *fake.requests["time"][:2]]
    client_port = fake.requests["leases"][1].client_port
    assert client_port not in [request.client_port for request in bad_requests]
    assert client_port == fake.requests["time"][-1].client_port


def test_shedding_server_is_used_when_there_is_no_other(fake):
    fake.set_replies("leases", Reply({"held": True}, headers=SHED))
    fake.set_replies("time", Reply(TIME, headers=SHED))
    with wayline.Client(fake.endpoints[0]) as client:
        assert all(client.get_lease("key").held for _ in range(3))


def test_name_with_several_addresses_moves_to_another_one(fake, monkeypatch):
    ports = {
        f"127.0.0.{index}": int(endpoint.split(":")[1])
        for index, endpoint in enumerate(fake.endpoints, 2)
    }

    def connect_to_fake(address, timeout):
        connection = socket.socket()
        connection.settimeout(timeout)
        connection.connect(("127.0.0.1", ports[address[0]]))
        return connection

    records = [(0, 0, 0, "", (ip_address, 7400)) for ip_address in ports]
    monkeypatch.setattr(socket, "getaddrinfo", lambda host, port, type: records)
    monkeypatch.setattr(socket, "create_connection", connect_to_fake)
    fake.set_replies("leases", create_failure("UNAVAILABLE"), {})
    with wayline.Client("wayline.invalid:7400") as client:
        client.get_lease("key")
    assert fake.requests["leases"][0].port != fake.requests["time"][0].port


def test_probes_of_one_attempt_share_its_timeout_and_a_long_probe_follows(fake, monkeypatch):
    timeouts = []

    def time_out(address, timeout):
        timeouts.append(timeout)
        raise TimeoutError

    monkeypatch.setattr(socket, "create_connection", time_out)
    (endpoint,) = wayline.Client(fake.endpoints[0])._caller._endpoints
    endpoint._left_at = wayline._clock.read_clock()
    for expected_count in (4, 1, 4):
        timeouts.clear()
        with pytest.raises(wayline._transport.AttemptError):
            endpoint._find_server(3)
        assert (sum(timeouts), len(timeouts)) == (3, expected_count)
