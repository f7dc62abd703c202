/*
 * A program runs in boot 0 of a node's machine, and has a private region and a replaced version.
 * Agents start in that boot or in two others, which have the same files and the same machine's name:
 * they follow a reboot, or run on an exact image. The first start on an image finds the last agent
 * heard. Any other could not be told from a reboot.
 *
 * Checked: nothing is freed while the program runs, and after a plain reboot nothing is kept.
 * Each WITHOUT_ macro takes out one of the rules below, and the check must then fail.
 *
 * These add to the rules of doubts.pml. An exact image of a machine has its name too. So a start in
 * another boot is registered only once the last agent has ended, has been silent for 2 s, or is
 * heard again. If it is heard, its boot is doubted with no machine's name, and no agent in another
 * boot is told of that boot's private regions.
 */
bool program_runs = true, has_had_an_image;
/* The catalog: the last start's boot, and the doubt about boot 0. */
byte boot;
bool is_doubted, names_the_machine;

#ifdef WITHOUT_LISTENING
#define IS_HEARD false
#elif defined(WITHOUT_BELIEVING_A_SILENCE)
#define IS_HEARD true
#else
#define IS_HEARD program_runs
#endif
#ifdef WITHOUT_LEAVING_THE_MACHINE_UNNAMED
#define NAMES true
#else
#define NAMES false
#endif
#ifdef WITHOUT_HIDING_ITS_PRIVATE_REGIONS
#define IS_TOLD true
#else
#define IS_TOLD !is_doubted
#endif
#define START(next) \
  :: d_step { next != 0 || program_runs -> \
       if \
       :: boot == 0 && next != 0 -> is_doubted = IS_HEARD; names_the_machine = NAMES \
       :: else -> is_doubted = is_doubted && !(names_the_machine && next != 0) \
       fi; \
       has_had_an_image = has_had_an_image || (next != 0 && program_runs); boot = next }

active proctype node() {
end:
  do
  START(0) START(1) START(2)
  :: d_step { program_runs -> program_runs = false }
  /* An agent in another boot finds no process, and frees the version and the private region. */
  :: d_step { boot != 0 && !is_doubted -> assert(!program_runs) }
  :: d_step { boot != 0 && IS_TOLD -> assert(!program_runs) }
  :: d_step { boot != 0 && !has_had_an_image -> assert(!is_doubted) }
  od
}
