// Adds pieces of an order up, and sends their sums. Like read_range it takes no lock and waits for
// nobody, and each piece is read by the same rules.
#pragma once

#include "server/read_access.h"

namespace ff {

// The range is whole sums. A piece that can't be read at once, or fails its check, is left out of
// its sum and gets a gap of no bytes. The asker then reads it by itself, which does the rest.
void read_sums(ReadAccess& access, const ReadOrder& order, AnswerRange range,
               std::uint32_t waited_us, Outlet& outlet);

}  // namespace ff
