// What real processes spend outside the emulated wire, on loopback. docs/reference/performance.md
// compares the result with `fairfetch bench`, and journal/simulating-scale.md has each figure's
// source.
#pragma once

#include "protocol/requests.h"
#include "sim/processors.h"

namespace ff::sim {

// With the threads that each gets by default on a host of its own.
inline constexpr DaemonCosts kServerCosts{
    .thread_group_count = 4,
    .thread_groups = {{{Lane::kDemand, 1}, {Lane::kBulk, 3}, {Lane::kDemand, 2}, {Lane::kBulk, 3}}},
    .send_ns = 5000,
    .receive_ns = 1500,
    .message_ns = 400,
    .sent_block_ns = 1300,
    .received_block_ns = 1500,
    .piece_ns = 40,
    .map_shard_ns = 100};
inline constexpr WorkerCounts kAgentWorkerCounts{.single = 2, .batch = 1, .prefetch = 1};
inline constexpr DaemonCosts kAgentCosts{.thread_group_count = 6,
                                         .thread_groups = {{{Lane::kDemand},
                                                            {Lane::kBulk, 0},
                                                            {Lane::kDemand},
                                                            {Lane::kDemand},
                                                            {Lane::kBulk},
                                                            {Lane::kBulk}}},
                                         .send_ns = 5000,
                                         .receive_ns = 1500,
                                         .message_ns = 300,
                                         .sent_block_ns = 1300,
                                         .received_block_ns = 1200,
                                         .map_shard_ns = 100,
                                         .access_ns = 300};

// One way, from a system call until the other end's thread sees it, and up to the jitter more.
inline constexpr Nanos kStackNs = 4 * kMicrosecond;
inline constexpr Nanos kStackJitterNs = 4 * kMicrosecond;
// A cache hit, with its cold 4 KB copy.
inline constexpr Nanos kHitNs = 900;
// A miss or a write, through the rings to the agent and back.
inline constexpr Nanos kRingsNs = 2 * kMicrosecond;
// For each row of a batch: finding it, copying it if it hit, checking and copying it if it missed,
// hinting it, and writing it.
inline constexpr Nanos kRowLookupNs = 20;
inline constexpr Nanos kRowCopyNs = 30;
inline constexpr Nanos kRowMissNs = 30;
inline constexpr Nanos kRowHintNs = 2;
inline constexpr Nanos kRowWriteNs = 100;

}  // namespace ff::sim
