# Most IPv6 endpoints of etcd failed, and a wrong set-up was not named

**Found by.** An independent reading of what fairfetch assumes of its libraries and of Linux. Nothing was run then.

**How it showed.** An endpoint with a letter in its IPv6 address "can't be connected to". An etcd without its gateway, or with users, refused every
call with no hint. The build stopped with cpp-httplib 0.15 or later.

**Cause.** The library's pattern for URLs takes only digits in brackets. The admin server overrode a method whose type later changed.

**Fix.** The endpoint is split by `Address::parse`. The two refusals name the setting to change. The override went with the old admin server, and a
failed check of a certificate is known by the error's name, since later versions have two such errors.

**Test.** tests/control/etcd_endpoint_test.cpp, against a server that gives etcd's replies. All three fail with the old client. The sources that use
the library compile against the header of 0.43.2, and nothing was run with it.

**Cost.** None. An etcd with users still can't be used.
