#include "node/query_service.h"

#include <absl/cleanup/cleanup.h>

#include "engine/attempt/tasks.h"
#include "serve/limits.h"

namespace tidecp::node {
namespace {

constexpr Duration kPause = 100ms;  // Between tries.
constexpr Duration kPagePatience = 5s;

// It leaves out the unsure ones.
tensor::Entries cells_of(query::Result rows, uint64_t most) {
  const query::Page all = rows.page(0, rows.size());
  if (rows.size() > most) {
    uint64_t count = 0;
    all.for_each([&](auto /*keys*/, const query::Total& total) { count += total.cells; });
    if (count > most) {
      throw Error(Code::kTooLarge,
                  "these are {} cells, and at most {} can be decomposed: narrow the query", count,
                  most);
    }
  }
  tensor::Entries cells;
  all.for_each([&](auto keys, const query::Total& total) {
    if (total.cells != 0) cells.append(keys, total.count.value());
  });
  return cells;
}

}  // namespace

QueryService::QueryService(Reads& reads, MemoryWatch& memory, const Options& options)
    : reads_(reads),
      rpc_(reads.site().rpc),
      env_(rpc_.env()),
      state_(reads.site().ledger.state()),
      source_(reads.site(), reads.cell_source(), memory, options) {
  rpc_.serve<ReadPage>([this](NodeId, const ReadPage& request) LOCKED { return read(request); });
}

// Call it without the lock.
template <class Try>
auto QueryService::with_patience(query::Effort& effort, Try one_try) {
  return locked(env_, [&]() LOCKED {
    for (const Time end = env_.now() + effort.policy().patience;; env_.sleep(kPause)) {
      effort.insist_on_client();
      try {
        QueryRun run(reads_, source_, effort);
        return one_try(run);
      } catch (const Error& error) {
        if (error.code() != Code::kUnavailable || env_.now() > end) throw;
        effort.note_delay();
      }
    }
  });
}

QueryRun::Outcome QueryService::gather(const std::shared_ptr<const serve::View>& least,
                                       const Plan& plan, query::Order order, query::Effort& effort,
                                       std::optional<uint64_t> first_rows) {
  return with_patience(
      effort, [&](QueryRun& run) LOCKED { return run.run(least, plan, order, first_rows); });
}

serve::Answer QueryService::ask(std::shared_ptr<const serve::View> least, const Plan& plan,
                                query::Order order, uint64_t question, std::optional<size_t> limit,
                                const Abandoned& is_abandoned) {
  serve::Answer answer;
  const auto work = [&](size_t) {
    query::Effort effort = source_.effort();
    effort.watch_client(is_abandoned);
    std::optional<uint64_t> first_rows;
    QueryRun::Outcome outcome = [&] {
      try {
        return gather(least, plan, order, effort);
      } catch (const Error& error) {
        if (error.code() != Code::kTooLarge || !limit || *limit > policy().most_rows) throw;
      }
      first_rows = std::max(*limit, std::min(kUsualRows, policy().most_rows / 4));
      return gather(least, plan, order, effort, first_rows);
    }();
    if (outcome.rows.size() > policy().small_result_rows &&
        source_.memory().used() > policy().memory_bytes / 2) {
      throw Error(Code::kBusy, "this node has no room to keep another large result yet");
    }
    const Version version = outcome.view->info().version;
    const bool is_whole = outcome.rows.size() != first_rows;
    Kept kept{.view = outcome.view->without_findings(),
              .heading = {version, question, outcome.query.group_by, outcome.query.times,
                          outcome.view->info().complete_from},
              .rows = std::move(outcome.rows),
              .made_at = env_.now(),
              .is_whole = is_whole};
    env_.locked([&]() LOCKED {
      const uint64_t id = env_.random();
      answer = page_of(kept, id, 0, std::min(limit.value_or(kUsualRows), serve::kMaxCells));
      if (answer.next) kept_.put(id, std::move(kept));
    });
  };
  engine::run_together(env_, 1, work, Priority::kBackground);
  return answer;
}

serve::Decomposition QueryService::decompose(std::shared_ptr<const serve::View> least,
                                             const Plan& plan, const decompose::Request& request,
                                             const Abandoned& is_abandoned) {
  const absl::Cleanup uncount = [this] { --decompositions_; };
  if (++decompositions_ > policy().most_decompositions) {
    throw Error(Code::kBusy, "this node is busy with other decompositions");
  }
  serve::Decomposition result;
  const auto work = [&](size_t) {
    query::Effort effort = source_.effort();
    effort.watch_client(is_abandoned);
    auto [view, query, rows] = gather(least, plan, query::Order::kLabels, effort);
    tensor::Entries cells = cells_of(std::move(rows), policy().most_decomposed_cells);
    result = {
        view, query.times,
        decompose::decompose(std::move(cells), query.boxes, request, source_.memory(), effort)};
  };
  engine::run_together(env_, 1, work, Priority::kBackground);
  return result;
}

serve::SimilarHosts QueryService::similar(std::shared_ptr<const serve::View> least,
                                          const Plan& plan, Key host, size_t top,
                                          const Abandoned& is_abandoned) {
  serve::SimilarHosts result;
  const bool is_upgraded =
      locked(env_, [&]() LOCKED { return state_.roster.protocol() >= kLevel9; });
  const auto search = [&](query::Query scope, query::Ask ask) {
    scope.counts_unsure_cells = is_upgraded;
    result.hosts = query::find_similar(host, top, scope, ask, policy());
  };
  const auto work = [&](size_t) {
    query::Effort effort = source_.effort();
    effort.watch_client(is_abandoned);
    result.view = with_patience(
        effort, [&](QueryRun& run) LOCKED { return run.run_several(least, plan, search); });
  };
  engine::run_together(env_, 1, work, Priority::kBackground);
  return result;
}

serve::Answer QueryService::page_of(const Kept& kept, uint64_t id, uint64_t first,
                                    size_t limit) const {
  serve::Answer answer{kept.heading, kept.view->staleness().seconds, kept.rows.page(first, limit)};
  if (!kept.is_whole) {
    if (first >= kept.rows.size()) {
      throw Error(Code::kTooLarge,
                  "this finds too many rows to keep more than the first {}: narrow it, or start "
                  "again with a larger limit",
                  kept.rows.size());
    }
    answer.page.total = query::Page::kUncounted;
  }
  const uint64_t now_ms = (env_.now() - kept.made_at) / 1ms;
  if (answer.page.end < answer.page.total) answer.next = {rpc_.self(), id, answer.page.end, now_ms};
  return answer;
}

// A result stays after its last page, since the client may not have got that.
serve::Answer QueryService::read(const ReadPage& request) {
  const serve::Ticket& ticket = request.ticket;
  const Duration life = source_.policy().result_life;
  const Kept* kept = kept_.use(ticket.result);
  if (kept == nullptr || to_seconds(env_.now() - kept->made_at - life) > 1e-3 * ticket.issued_ms) {
    throw Error(Code::kGone,
                "that next is over {:g} s old, or its node has restarted: start the query again",
                to_seconds(life));
  }
  return page_of(*kept, ticket.result, ticket.row, request.limit);
}

serve::Answer QueryService::resume(const serve::Ticket& ticket, size_t limit) {
  return locked(env_, [&]() LOCKED {
    if (ticket.node == rpc_.self()) return read({ticket, limit});
    const Time asked_at = env_.now();
    const auto is_gone = [&]() LOCKED {
      return !state_.roster.members.contains(ticket.node) ||
             env_.network().has_refused(ticket.node, env_.now() - asked_at);
    };
    try {
      if (!is_gone()) {
        auto answer = rpc_.call(ticket.node, ReadPage{ticket, limit}, kPagePatience, is_gone);
        answer.staleness_seconds += to_seconds(env_.now() - asked_at);
        return answer;
      }
    } catch (const Error& error) {
      if (error.code() != Code::kUnavailable || (!is_gone() && state_.is_worker(ticket.node)))
        throw;
    }
    throw Error(Code::kGone, "the node that kept these rows is down: start the query again");
  });
}

flows::Sites QueryService::sites() {
  return locked(env_, [&]() LOCKED { return state_.sites.known; });
}

}  // namespace tidecp::node
