# A seal that had taken effect gave `FF_NOT_FOUND`

**Found by.** Independent testing, with a recorded load under faults. It was seen once.

**How it showed.** A controller died during a seal. The seal had taken effect, and the caller got `FF_NOT_FOUND`, which says that it had not.

**Cause.** By reading: the agent repeats the call at the next controller. If another node has deleted the name meanwhile, that one refuses it. The library
already allowed for this when its agent dies.

**Fix.** A change whose repeat gives `FF_NOT_FOUND`, after an earlier copy was sent, gives `FF_UNAVAILABLE`. That covers publishes, creates and grants too. Other refusals
of a repeat do show that the first copy had no effect.

**Test.** `ControllerClient.ARepeatThatFindsItsRegionDeletedLeavesTheChangeInDoubt`.

**Cost.** A command that names something which never existed gives that status too, if a controller fails during it. The message says what is missing.
