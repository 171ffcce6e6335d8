# A connection from before its key's registration kept the limits of unregistered keys

- **Found by:** a model, by reading.
- **Symptom:** After the registration, a request of over 64 KiB closed the connection with a protocol error. The connection also shared 2 MiB/s with all unregistered keys.
- **Cause:** Each message was authorized against the current keys, but the frame limit and the byte rate were chosen at the handshake.
- **Fix:** The first message after the registration gives the connection those of its member. Its connection slot and buffers stay with the unregistered keys: those limits can only close it, and its successor has the member's.
- **Cost:** One lookup per turn of an unregistered key.
- **Test:** `bank_service::connection_from_before_a_registration_takes_large_requests` in `dimora-node`.
