# STOP-44: a JDBC result failed when its link slowed

Independent testing of 0.2.0 found it, with two hosts and a rate that fell to 10 Mbit/s. A pause of 2 s did the same.
The failure detector counted only whole messages of up to 3 MiB as answers, and cancelled a stream that could not resume.

Each received part of a message now counts, and a query that has returned rows ends only with its connection. So a result of a gateway that stays silent fails after about 11 s instead of 1.35 s.
The tests are `SlowLinkTest.keepsACallWhoseOneMessageTakesLongerThanTheConnectionTimeout` and `JdbcPauseTest.keepsAPartlyReadResultOverAShortPause`.
