# History pages of a bulk request decoded it for every four entries

**Found by** two models, on real nodes. It was a regression against b6509b0. After one request of 8,192 transfers with non-ASCII references, the payee's feed needed 17 s for them, and most of 32 concurrent exports were aborted. On saturated cores, ASCII references were 6 to 10 times slower too.

**Cause.** A node reads a page in slices, and sized each by the time of the previous one. Each slice read and decoded its requests again. Once one request took more than the target of 5 ms, the slices stayed at 4 entries, and a page decoded it 250 times.

**Fix.** A slice has no size. It ends before it would read another request, once it has 4 entries and has taken 5 ms. So a page reads each request once, and nothing is kept between slices.
In one run each on a loaded host, the feed took 0.2 s and the 32 exports 2 s. With b6509b0 they took 0.5 s and 10 s. Before the fix the feed took 2.6 s, and no export finished.

**Replaced.** A first fix sized a slice by its requests, with up to 128 entries. That still decoded a request 8 times per page, and a slice after cheap ones could read 128 large requests.

**Cost.** A slice may now look up all 17 chunks of a page instead of 3. It reads at most 4 requests or one beyond the 5 ms, where it could read 128.

**Tests.** `history::the_prefixes_of_a_page_read_each_request_once` counts the bytes read. It fails if a prefix ends within a request, or goes on to another. `execution::a_history_prefix_has_all_entries_*` covers mixed entries. Only the testers' scripts cover the node's loop.
