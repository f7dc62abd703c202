/*
 * A renaming whose replies are lost, so that its caller sends it again and again. Its commits can be
 * held up for any time. Others rename the region back, and make so many changes that old receipts
 * are forgotten.
 *
 * Checked: it takes effect once at most, and whatever its caller is told of that is true.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * The rules:
 * 1. A deletion, a renaming or an operator's change is committed with a *receipt*, which answers
 *    its repeats. A repeat is refused if its receipt may have been forgotten. The mount chooses its
 *    renamings' ids itself, so its repeats are answered even after its agent's death.
 * 2. A deletion takes the latest of the versions that have replaced each other under its name, and
 *    no later region of that name.
 */
#define COMMITS 6
#define KEPT 2

/* etcd. Each commit adds a receipt, and `own` is the number of the renaming's, or 0. */
byte receipts, own;
bool has_old_name = true;
/* The caller, and the last commit that was decided for it. */
byte since, condition, effects;
bool has_begun, is_sent, owes_receipt;

#ifdef WITHOUT_LOOKING_FOR_A_RECEIPT
#define HAS_RECEIPT false
#else
#define HAS_RECEIPT (own != 0 && own + KEPT > receipts)
#endif
#ifdef WITHOUT_REFUSING_ONCE_IT_MAY_BE_FORGOTTEN
#define REACHES_BACK true
#else
#define REACHES_BACK (since + KEPT >= receipts)
#endif

active proctype catalog() {
end:
  do
  :: d_step { !has_begun -> has_begun = true; since = receipts }
  :: d_step { has_begun && HAS_RECEIPT -> assert(effects == 1) }
  :: d_step { has_begun && !HAS_RECEIPT && REACHES_BACK && !has_old_name -> assert(effects == 0) }
  :: d_step { has_begun && !HAS_RECEIPT && REACHES_BACK && has_old_name ->
       is_sent = true; condition = receipts }
  :: d_step { is_sent && condition == receipts ->
       is_sent = false; has_old_name = false; receipts++; effects++; assert(effects == 1);
#ifdef WITHOUT_ONE_COMMIT_FOR_BOTH
       owes_receipt = true
#else
       own = receipts
#endif
     }
  :: d_step { owes_receipt -> owes_receipt = false; own = receipts }
  :: d_step { receipts < COMMITS -> receipts++; has_old_name = !has_old_name }
  :: d_step { receipts < COMMITS -> receipts++ }
  od
}
