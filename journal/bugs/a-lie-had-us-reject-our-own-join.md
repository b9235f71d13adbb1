# A lie had us reject our own join

**Found by** the simulator, in seeds 55000056 and 55001273.

**How it showed.** A user joined a restricted room by an invite, through a resident that left the invite out of the state. The room counted them in, and their own server did not.

**The cause.** There were two. The resident was believed though its own template had cited the invite, and in 55001273 no honest witness lived to correct it.
In 55000056 one did, again and again. But the invite had been stored without proof while its sender's key was out of reach, and the false state had not listed it, so each correction was taken out again.

**The fix.** A state that the resident tells at our join, or at its only parent, is completed with the member events that the join cites.
And if a server's state names an unlisted event, that is verified again before the two are compared.

**The test.** `a_resident_that_omits_the_invite_which_its_template_cited_does_not_have_us_reject_our_join`. The second part has no test but the plot of 55000056.

**What is left.** A join with several parents still needs an honest witness.
