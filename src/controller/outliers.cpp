#include "controller/outliers.h"

#include "protocol/lateness.h"

namespace ff {
namespace {

// How far beyond the other servers' an outlier's stalls are, or else its mean latency.
constexpr Nanos kStallFactor = 4;
constexpr Nanos kMeanFactor = 8;
// It does harm if it keeps a node waiting for this part of the time.
constexpr Nanos kHarmfulPart = 5;

// A round's blame. Six bad rounds in a row convict, and a good one undoes two.
constexpr int kBadRound = 4;
constexpr int kGoodRound = -2 * kBadRound;
constexpr int kUnclearRound = -1;
constexpr int kGuilty = 6 * kBadRound;
constexpr Nanos kRoundsToRecover = 6;

// A message costs a server about as much as sending this does.
constexpr double kAnswerBytes = kSliceBytes;
// Hashing and the timing of renewals make equal loads differ by up to this much.
constexpr double kUnevenFactor = 1.2;
constexpr double kUnevenBytes = 64 * kAnswerBytes;
// Load can't be what holds a server to this part of what a server is known to manage.
constexpr double kLightPart = 0.25;
constexpr double kProofKeptPerRound = 0.999;  // Half of it after six minutes.

Nanos mean_ns(const ServerLatency& latency) {
  return latency.total_ns / static_cast<Nanos>(latency.answers);
}

// The worst, but for as many servers as may be slow.
Nanos upper_quartile(const std::vector<ServerLatency>& servers, const auto& measure) {
  std::vector<Nanos> values(servers.size());
  std::ranges::transform(servers, values.begin(), measure);
  const auto quartile =
      values.begin() +
      std::max<std::ptrdiff_t>(std::ssize(values) - 1 - most_slow_of(std::ssize(values)), 0);
  std::ranges::nth_element(values, quartile);
  return *quartile;
}

// Where all servers stall now and then, most of them have a lucky round at times. So earlier rounds
// count too, but no single one for so much that it could hide an outlier.
Nanos usual(Nanos present, Nanos least, Nanos& remembered) {
  constexpr Nanos kRounds = 8;
  remembered += (std::min(present, 2 * kRounds * least) - remembered) / kRounds;
  return std::max({present, least, remembered});
}

bool is_well_formed(const ServerLatency& latency) {
  constexpr Nanos kMost = Nanos{1} << 52;
  const auto fits = [](Nanos value) { return value >= 0 && value < kMost; };
  return latency.server < kMaxServers && latency.answers != 0 &&
         fits(static_cast<Nanos>(latency.answers)) && fits(latency.total_ns) &&
         fits(latency.longest_ns) && fits(latency.late_ns);
}

// A counter's growth. It is 0 at first sight, and after a restart.
double growth(std::uint64_t& known, std::uint64_t present) {
  const std::uint64_t before = std::exchange(known, present);
  return before != 0 && present > before ? static_cast<double>(present - before) : 0;
}

}  // namespace

void Outliers::add(LinkId link, const LatencyReport& report, Nanos now) {
  if (report.servers.empty() || !std::ranges::all_of(report.servers, is_well_formed)) return;
  Ballot& ballot = ballots_[link];
  ballot.votes.clear();
  ballot.until = now + latency_round_ns(timing_) * 5 / 4;
  const Nanos late = late_ns(timing_);
  const Nanos usual_longest =
      usual(upper_quartile(report.servers, &ServerLatency::longest_ns), late, ballot.longest_ns);
  const Nanos usual_late = upper_quartile(report.servers, &ServerLatency::late_ns);
  const Nanos usual_mean =
      usual(upper_quartile(report.servers, mean_ns), late / kMeanFactor, ballot.mean_ns);

  for (const ServerLatency& seen : report.servers) {
    const bool stalls =
        seen.longest_ns > kStallFactor * usual_longest && seen.late_ns > kStallFactor * usual_late;
    Vote vote = Vote::kUsual;
    if (stalls || mean_ns(seen) > kMeanFactor * usual_mean) {
      vote = seen.late_ns * kHarmfulPart > report.period_ns ? Vote::kHarmful : Vote::kOutlier;
    }
    ballot.votes.emplace_back(seen.server, vote);

    Server& server = servers_[seen.server];
    server.work_bytes += kAnswerBytes * static_cast<double>(seen.answers);
    // Prometheus takes a counter that starts again in its stride.
    if (std::max(server.latency.total_ns, server.latency.late_ns) > kNever / 2) server.latency = {};
    server.latency = {seen.server, server.latency.answers + seen.answers,
                      server.latency.total_ns + seen.total_ns, seen.longest_ns,
                      server.latency.late_ns + seen.late_ns};
  }
}

void Outliers::add(const Heartbeat& heartbeat) {
  Server& server = servers_[heartbeat.server];
  const double sent_bytes = growth(server.sent_bytes, heartbeat.sent_bytes);
  server.work_bytes +=
      sent_bytes + kBlockBytes * growth(server.taken_blocks, heartbeat.taken_blocks);
  if (heartbeat.link_gbps > 0) server.sending_ns += 8 * sent_bytes / heartbeat.link_gbps;
}

std::vector<Outliers::Count> Outliers::count_votes(std::size_t servers) const {
  std::vector<Count> counts(servers);
  for (const auto& [link, ballot] : ballots_) {
    for (const auto& [server, vote] : ballot.votes) {
      if (server >= servers) continue;
      ++(vote == Vote::kUsual ? counts[server].usual : counts[server].outlier);
      counts[server].is_harmful |= vote == Vote::kHarmful;
    }
  }
  return counts;
}

// Its link is half full, or it does more than any server that keeps up.
bool Outliers::is_busy(const Server& server, double most_prompt_work) const {
  return server.sending_ns > static_cast<double>(latency_round_ns(timing_)) ||
         server.work_bytes >
             std::max(kUnevenFactor * most_prompt_work + kUnevenBytes, kLightPart * proven_work_);
}

// A queue that holds up a server's heartbeats gets it marked down, and with no work it then looks
// sound. One pause does that too, but its late answers all come in one round.
int Outliers::blame_for(const Server& server, const Count& count, Nanos now) {
  if (now < server.recovered_at) {
    if (!count.accuses()) return kUnclearRound;
    return server.was_accused ? kGuilty / 2 : -kUnclearRound;
  }
  if (count.accuses()) return kBadRound;
  return count.usual > count.outlier ? kGoodRound : kUnclearRound;
}

void Outliers::advance(const ClusterMap& map, Nanos now) {
  for (std::size_t id = 0; id < map.servers.size(); ++id) {
    if (map.servers[id].up) continue;
    servers_[id].recovered_at = now + kRoundsToRecover * latency_round_ns(timing_);
  }
  if (now < next_round_) return;
  next_round_ = now + latency_round_ns(timing_);
  std::erase_if(ballots_, [&](const auto& entry) { return entry.second.votes.empty(); });
  for (auto& [link, ballot] : ballots_) {
    if (ballot.until <= now) ballot.votes.clear();
  }
  const std::vector<Count> counts = count_votes(map.servers.size());
  double most_prompt_work = 0;
  for (std::size_t id = 0; id < counts.size(); ++id) {
    if (counts[id].accuses()) continue;
    most_prompt_work = std::max(most_prompt_work, servers_[id].work_bytes);
  }
  proven_work_ = std::max(proven_work_ * kProofKeptPerRound, most_prompt_work);

  for (std::size_t id = 0; id < counts.size(); ++id) {
    Server& server = servers_[id];
    const Count& count = counts[id];
    server.blame = std::clamp(server.blame + blame_for(server, count, now), 0, kGuilty);
    if (count.usual + count.outlier != 0) server.was_accused = count.accuses();
    server.is_slow = server.blame == kGuilty && !is_busy(server, most_prompt_work);
    server.work_bytes /= 2;
    server.sending_ns /= 2;
  }
}

void Outliers::acquit(ServerId server) {
  servers_[server].blame = 0;
  servers_[server].is_slow = false;
}

}  // namespace ff
