# The status page looked logged out, and was not

**Found by** a tester.

**How it showed.** With the server out of reach, "Log out" showed the login form. The admin's token stayed valid. The page was also 639 px wide on a phone once a room had no name, and its disk card left out media.

**The cause.** The page ignored a failed logout, and forgot the token. A room's ID could not shrink in the disk's table.

**The fix.** The token is kept until the server has ended it, and the page says that the admin is still logged in. The ID gives way, and the card counts media.

**The test.** `the_page_fits_a_phone_and_looks_logged_out_only_once_it_is`, in Chromium.

**The cost.** While the page is open, the sizes of all media records are summed every 15 s.
