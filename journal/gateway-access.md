# The gateway's TLS, tokens and statement pages

This entry was written afterwards by a second reader, from the code and from runs on 4 local nodes. No record exists of other designs having been tried.

## TLS

rustls terminates TLS in the gateway, with a PEM chain that is read at the start. `curl` got `ready` over TLS 1.3, an alert with TLS 1.2, and no HTTP answer
in plain text. There are no client certificates. The limit of 16,384 connections applies before any token is seen, so a host that reaches the port can fill it (read, not run).

## Tokens

There are two bearer tokens, compared in constant time before a body is read. The read-only one is limited by the HTTP method, so a new route needs no list.

Both tokens shared the 32 permits for feeds and exports. With 32 read-only feeds open, the full token's `/v1/credits` got 429, and a bank without its feed lets every
instant payment expire. Each token now has 32. A higher shared limit would only have raised the number of connections that it takes.
The read-only token's ordered reads still use the bank's rate at the nodes.

`/ready` keeps its result for 1 s, so that callers without a token cannot load the signer or the nodes. A caller that disconnected cancelled the check
before its result was stored (read, not run). The check now runs in its own task.

## Pages

The gateway stores nothing, so the `Link` header carries the state: the page's number, and the statement's last entry and closing time. New entries then change no page.

The start and the page size came from the other parameters, unchecked. After entries 1 to 10, the link with `page_size=20` gave "page 2" of the same statement id from entry 21,
and with `after=3` from entry 14. The cursor now has both values, and a mismatch is 400. A signed cursor would also stop a caller from inventing one, but needs a key that all
gateways share, and such a caller deceives only itself.
