// fairfetch-lab: the commands that measure and check. `fairfetch` passes them on to this program.
#include "cli/command.h"

int main(int argc, char** argv) { return ff::Command::run(argc, argv); }
