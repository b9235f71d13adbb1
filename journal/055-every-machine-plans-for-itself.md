# Every machine of a run works out the plan for itself

A thousand servers may not fit one machine, and a storm's fifty joiners saturate one.

The usual design is a controller that sends commands to a daemon on each machine. That is a remote
shell to secure and a protocol that grows with every kind of fault, and the controller's own delay
lands in the open-loop schedule. The opposite, independent runs merged afterwards, cannot know when
the others are ready or have caught up.

So the plan (room, keys, placement, traffic, joins, faults) is a pure function of the scenario and the
seed. Each machine computes all of it and carries out its own share. One primitive joins them: every
machine offers a value and gets back everybody's. That is the barrier, the progress report and the
vote on when to stop, and since all decide from the same values they decide alike. A run on one
machine takes the same path with nobody else to wait for.

The cost is that every machine generates the whole room. Clocks are aligned by the quickest of 16
round trips, and half of that trip goes into the history as an error that the checker allows for.
