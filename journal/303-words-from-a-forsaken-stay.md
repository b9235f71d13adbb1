# Words from a forsaken stay

After a join that was made again ([240](240-a-join-that-nobody-can-place.md)), a user's words cannot descend from their earlier ones, or nobody could place
those either. If the lost events turn up after all, the earlier words become placeable, and other servers showed them last.

The sender's server can do nothing about that, so the receiver must. Comparing with what the sender has had shown ([115](115-order-across-a-gap.md)) does not serve:
it begins only at a leap, and goes by depth, and a limb is often the deeper branch. But the state already says enough. The sender's current member event is their own,
is dated later, and its line of predecessors lacks the membership that the words cite. Then the words go to `/messages` only. An event that cites the
current member event, as nearly all do, costs one look-up in the state.

It fails if the forsaken join wins the merge, as when the limb has newer power levels.
