# A zero silently became the default

- Date: 2027-01-10
- Summary: Fields whose zero cannot be honoured now have presence, and the gateway refuses a stated zero.

**Found by** a model, as a tester. `queue extend --visibility 0` exited with 0 and hid the message for 30 s. In other queue systems it returns the message at once.

**Cause.** A plain proto3 field cannot tell zero from absent, and the core read both as the default. The same held for `ttl_ms`, `max_messages`, `page_size` and `unique_for_ms`, and for `lease renew --ttl 0`.

| Option | Verdict |
|---|---|
| Honour it: a visibility of 0 is a nack | Rejected: `nack` exists, and the other fields have no such meaning |
| Refuse it in the HTTP parser only | Tried for `unique_for_ms`. `CodecTest` failed, because an encoder that prints defaults sends 0 for every message. It also leaves gRPC as it was. |
| Make the fields `optional`, and refuse a stated zero | Chosen. The wire format stays, and stubs of 0.4.0 never send a zero. |

The check is in the gateway, which both transports pass, so the core and forwards between releases are unchanged. The CLI refuses by itself, because a server of 0.4.0 would not.
`unique_for_ms` is checked only beside a `unique_id`. `timeout_ms` stays plain, because the gateway rewrites it; only its query parameter is checked.

**Tests.** `ZeroFieldsTest`, `ZeroFlagsTest`.
