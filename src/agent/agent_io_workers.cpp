// What an agent tells its I/O workers of its jobs, and what it hears from them.
#include "agent/agent.h"
#include "base/overloaded.h"

namespace ff {

void Agent::serve_request_buffers(Job& job, std::shared_ptr<JobRequestBuffers> request_buffers) {
  job.counts.emplace(request_buffers->request_buffers.counters());
  job.spare_pages =
      std::make_shared<SparePages>(job.cache.layout(), job.cache.memory(), request_buffers);
  node_.io_workers.tell_all(notice::Attached{job.id, job.tenant, std::move(request_buffers)});
}

void Agent::entitle(const Job& job, RegionId region) {
  notice::Right right;
  if (const OpenRegion& open = job.regions.at(region); open.handles != 0) {
    right = {.refusal = open.is_suspended ? FF_UNAVAILABLE : open.refusal,
             .sealed_epoch = open.info.sealed_epoch,
             .blocks = static_cast<std::uint32_t>(open.info.blocks())};
  }
  node_.io_workers.tell_all(notice::Entitled{job.id, region, right});
}

void Agent::take_reports(Nanos now) {
  node_.io_workers.reports().drain([&](const IoWorkerReport& report) {
    std::visit(Overloaded{
                   [&](const report::Usages& usages) {
                     for (const auto& [server, usage] : usages) caches_.report(server, usage, now);
                   },
                   [&](const report::NewerMap& news) {
                     const LinkId link = node_.servers.link(news.server, now);
                     if (link != kNoLink) node_.maps.notice(link, news.epoch, now);
                   },
                   [&](report::Rerouted /*read*/) { ++node_.counters.rerouted_reads; },
                   [&](const report::ReadsRows& reader) {
                     const auto job = node_.jobs.find(reader.job);
                     if (job == node_.jobs.end()) return;
                     if (OpenRegion* open = job->second.region_of({reader.region, 0})) {
                       open->is_read_as_rows = true;
                     }
                   },
               },
               report);
  });
}

}  // namespace ff
