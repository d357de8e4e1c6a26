# A stop dropped the requests in flight

**How it showed.** The reviewer found it, as `stop-drops-requests-in-flight`. A FLUSH that was under way at SIGTERM got no reply.

**Cause.** The node closed all connections before it saved.

**Fix.** Each connection ends once its requests are answered. Further ones stay unread, since [QEMU takes ESHUTDOWN for an error](stop-fails-reconnecting-clients.md). A client that reads no replies can delay the stop by 7 s.

**Test.** `test_it_answers_the_requests_that_it_has_taken` fails without the fix.
