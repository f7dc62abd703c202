# When a region was last opened

Operators could not tell which regions were unused. Opening commits nothing, and that must stay so, which rules out a field in the region's record.
Noting it at the controller would miss the openings that an agent answers from the names that it knows. Neither was built.

So agents note the time, and `region list` asks them. Controllers collect the times once a minute and keep them in a file, so that they outlast nodes.
An agent that is killed loses what was not collected yet. The first version of the test killed the agents where it meant to stop them, and showed just that.
