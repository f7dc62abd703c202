// An open keyed table, and the running of tasks on it.
#pragma once

#include "client/c_api.h"
#include "client/keyed/allotment.h"
#include "client/keyed/known_keys.h"

namespace ff::keyed {

class Table {
 public:
  Table(const ff_region& region, const Header& header);

  // Each thread that makes rows takes all of these, and gives back what is left.
  Spares take_spares();
  void keep(const Spares& spares);

  ff_region numbered;  // The same region, whose ids are the rows' numbers.
  Layout layout;
  KnownKeys known;

 private:
  // A ForkGuard guards these two. A child must leave its parent's spares alone.
  Spares spares_;
  std::uint32_t forks_ = 0;
};

// Differs in every process, forked or not.
std::uint64_t fresh_seed();

struct Running {
  Table* table = nullptr;
  Task* task = nullptr;
};

// All are of one job. They share their round trips.
void run(std::vector<Running> tasks);

}  // namespace ff::keyed
