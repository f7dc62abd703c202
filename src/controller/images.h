// Tells a start on an exact image of a node's running machine from one after its reboot.
//
// Both have the same files and another boot id. But no agent outlives its boot, so if the last one
// is heard after the next has asked to register, its boot goes on, and so may its programs.
#pragma once

#include "controller/catalog.h"

namespace ff {

// Whether `next` is a new start in another boot than the node's last agent, which may still run.
// Then a controller listens for that one before it registers `next`.
bool must_listen_first(const Catalog& catalog, const AgentRecord& next);
// Adds to the edit that registers `next` that the last agent was heard. What its programs may have
// then stays, as if they ran on a machine that can't be named.
void note_image(const Catalog& catalog, AgentRecord next, Edit& edit);

}  // namespace ff
