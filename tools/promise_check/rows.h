// The steps that read and write byte ranges.
#pragma once

#include <map>

#include "session.h"
#include "tables.h"

namespace promise {

class RowWorker {
 public:
  using Step = void (RowWorker::*)();
  static const std::map<std::string, Step>& steps();

  explicit RowWorker(Session& session) : session_(session) {}

  void audit(const Region& region);
  // Checks scattered ranges of a region whose blocks were all loaded with this value.
  void check_ranges(const Region& region, std::uint64_t value, std::uint32_t record_as);
  // Gathers and checks these ranges of the sealed region.
  void read_sealed(Ranges ranges);

 private:
  void use_rows() { use(session_.rows); }
  void use_counters() { use(session_.counters); }
  void watch();
  void gather_sealed() { check_ranges(session_.sealed, kSealedValue, kSealed); }
  void use_model();

  void use(const Region& region);
  void read(const Region& region, Ranges ranges, Kind kind = Kind::kRead);
  void write(const Region& region, Ranges ranges);
  void hint(const Region& region, const Ranges& ranges);
  void maybe_hint(const Region& region, const Ranges& ranges);
  void change_model(Ranges ranges);
  // Ranges that are whole blocks go through the calls for blocks.
  ff_status gather(const Region& region, Ranges& ranges);
  ff_status scatter(const Region& region, const Ranges& ranges);
  ff_status add(const Region& region, const Ranges& ranges, ff_element element);
  template <typename Function>
  ff_status call(const Ranges& ranges, const Function& function);
  template <typename Expect>
  void check(const Region& region, Ranges ranges, std::uint32_t record_as, const Expect& expect);

  std::size_t draw_count(std::size_t length);
  Ranges draw_rows(const Region& region);
  Ranges draw_blocks(const Region& region);
  Ranges draw_bytes(const Region& region);

  Session& session_;
  Dice dice_;
  const Region* watched_ = nullptr;
  Ranges watched_row_;
  Region modelled_;               // A private region, which this worker alone uses.
  std::vector<std::byte> model_;  // What it must hold.
};

}  // namespace promise
