# Bug 543: a project that fetched seqlink from a git URL did not compile

`probe_timers.cc` used `std::ranges::min_element` without `<algorithm>`. The presets precompile that header, and a subproject does not.

`test_fetched_messenger_survives_a_reconnect` builds the messenger that way. No test builds the cluster libraries or the C API without precompiled headers; before the release, an outside project did.
