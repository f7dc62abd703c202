# With controllers of a newer release, `status` advised forgetting every server

**Found by** upgrading the controllers first, against the changelog's order.

**How it showed.** `status` said that no server was heard, and gave the command that forgets them all. `forget` accepted it, though every server was running.

**Cause.** A server hangs up on a greeting of another version before it says who it is. To a controller that is silence, and `forget` refused only servers that a controller hears.

**Fix.** The admin port's challenge proves the secret and the address, and names the version, in the release before too. Each controller asks the servers that it doesn't hear, on a thread of its own.
While one has another version, `status` says so, and advises forgetting nobody. `forget` refuses a server that has answered a controller, or that answers the command itself, whatever its version.
At first programs' errors and the controller's log still gave that advice. They now name the other release, and advise nothing until the servers have been asked once.

| option | why not |
|---|---|
| The server says its version before it hangs up | Servers that are already released don't. |
| `status` asks when it is called | A paused server would hold up every call and every scrape. |
| The controller refuses the call | `cluster up` forgets killed servers while their successors start, and those answer before they are heard. |

**Test.** `Forget.IsNeitherAdvisedNorAcceptedForServersOfAnotherRelease` and `Forget.RefusesAServerThatRunsThoughNoControllerHearsIt`. It was also tried with the servers of release 0.4.0.

**Cost.** One request for each unheard server, from each controller, a few times a second.
