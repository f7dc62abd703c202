// Finds, sums and copies pieces of an order, and sends them. It takes no lock, waits for nobody,
// and never makes the store grow.
#pragma once

#include "server/read_access.h"

namespace ff {

// Sends a fragment or a gap for each piece in the range, except for those that it returns, which
// only the machine can answer for. The caller has an EpochReclaimer::Visit until the outlet has
// been flushed.
[[nodiscard]] std::vector<Referral::Item> read_range(ReadAccess& access, const ReadOrder& order,
                                                     AnswerRange range, std::uint32_t waited_us,
                                                     Outlet& outlet);

// Why this server can't answer for the order's piece under its present view, if it can't.
std::optional<Reason> objection_to_piece(ReadAccess& access, const ReadOrder& order,
                                         std::size_t piece);

}  // namespace ff
