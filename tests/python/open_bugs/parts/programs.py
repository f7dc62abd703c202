"""C programs that use the library."""

from parts.trials import CONTROL, PREFIX, ROOT, build, call, ending, give_up, verdict

# A program ends with 0 if the product is right, and with 77 if it could not be set up.
PRELUDE = r"""
#include <fairfetch/mapping.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define WORDS (FF_BLOCK_SIZE / 8)
#define SAY(...) (dprintf(1, __VA_ARGS__), dprintf(1, "\n"))
#define END(status, ...) (SAY(__VA_ARGS__), _exit(status))
#define MUST(call) do { if ((call) != FF_OK) END(77, "%s: %s", #call, ff_last_error()); } while (0)

static ff_job* job;
static ff_region* region;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}
/* Says the word, and waits until the script has done its part. */
static void step(const char* word) {
  char answer;
  SAY("%s", word);
  if (read(0, &answer, 1) != 1) _exit(77);
}
static void attach(uint64_t cache_blocks, uint32_t timeout_ms) {
  ff_job_options options = {.cache_blocks = cache_blocks, .prefetch = FF_PREFETCH_OFF,
                            .timeout_ms = timeout_ms};
  MUST(ff_attach(&options, &job));
}
static ff_region* create(const char* name, uint64_t blocks, ff_region_kind kind) {
  ff_region* made;
  ff_region_options options = {.size_bytes = blocks * FF_BLOCK_SIZE, .kind = kind};
  MUST(ff_create(job, name, &options, &made));
  return made;
}
static uint64_t* filled(uint64_t* block, uint64_t value) {
  for (int at = 0; at < WORDS; ++at) block[at] = value;
  return block;
}
static int holds(const uint64_t* block, uint64_t value) {
  for (int at = 0; at < WORDS; ++at) if (block[at] != value) return 0;
  return 1;
}
"""


def compile_c(source):
    """The macro CONTROL is 1 where the trigger is to be left out."""
    build(
        "program",
        PRELUDE + source,
        "-O1",
        f"-DCONTROL={int(CONTROL)}",
        f"-I{ROOT}/include",
        f"-L{PREFIX}/lib",
        "-lfairfetch",
        f"-Wl,-rpath,{PREFIX}/lib",
    )
    return "./program"


def judge(status, line):
    if status == 77:
        give_up(line)
    verdict(
        status == 0, line if status in (0, 1) else f"the program {ending(status)}. {line}".strip()
    )


def run_c(source, limit=60, **options):
    judge(*call([compile_c(source)], limit, **options))
