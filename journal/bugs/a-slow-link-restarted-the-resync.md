# A slow link restarted the resync

**Found by** a tester.

**How it showed.** A newcomer on 2 Mbit/s had some 120 of 660 chunks after ten minutes, though its link was full. Its download was ended every 25 s, and a plain server's whole list was fetched beside it.

**The cause.** Twelve chunks shared the link, and timers that counted only whole chunks ended all of them. Each such failure let plain servers be asked.

**The fix.** Bytes count as progress, and [a slow download is raced](../racing-slow-downloads.md). Fewer chunks are asked for at once while their bytes come slowly.

**The tests.** `a_download_goes_on_for_as_long_as_bytes_come`, `a_download_that_our_link_slows_goes_on_and_loses_little_to_its_rivals`, `a_seeder_that_is_no_slower_than_the_state_source_does_not_rest`.

**The cost.** While a first state is slow, three servers make a list that is dropped, every 45 to 180 s. A dripping source is given up after 45 s and a heat.
