# A storm must fit into six small witnesses

## The problem

In [the full-size storm](falling-behind.md#the-full-size-storm) of seed 61001, 39 of 50 newcomers were heard after over 3 s, and full state took 175 s.

## The question for twenty machines

On a slowed clock, with each server held to 1.5 cores, all six delegates are at that limit while a clump is broadcast. Are they so on real cores too,
once they need no new connections and the residents carry no share? And does each resident then send about one copy of the state?
