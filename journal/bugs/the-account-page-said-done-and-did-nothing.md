# The account page said "done", and did nothing

**Found by** a tester.

**How it showed.** A device was logged out, logged in again under its ID, and was logged out again in the same visit. The page said that this had been done, and the token went on working. Removing an address twice did the same.

**The cause.** A form that equals an earlier one was answered from a cache, so that a reload does not give the visit's ticket to whoever comes to the browser next. The same choice on a later page is an equal form.

**The fix.** Only a page that ends a visit is cached. Any other form acts each time, and its repeat is merely not given the ticket. Each form also has an ID of its own, so that the same choice on a later page carries the visit on.

**The test.** `a_device_that_has_come_back_is_logged_out_again_in_the_same_visit`.

**Cost.** A reload acts again, for the ticket's ten minutes.
