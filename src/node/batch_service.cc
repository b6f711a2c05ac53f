#include "node/batch_service.h"

namespace tidecp::node {
namespace {

constexpr size_t kNamesAtOnce = 256;  // A slow client's reply holds so many.

}  // namespace

void BatchService::check_memory(const std::string& producer, uint64_t seq, size_t held,
                                size_t total) {
  const intake::Reading reading{.held = held, .total = total, .limit = memory_limit_bytes_};
  env_.locked([&]() LOCKED {
    if (!reading.never_fits() && reading.fits(env_.memory_bytes())) return;
    readiness_.await_intake();
    intake_.check_unread({producer, seq}, reading);
  });
}

void BatchService::refuse_if_new(const std::string& producer, uint64_t seq) {
  env_.locked([&]() LOCKED {
    readiness_.await_intake();
    intake_.refuse_unread({producer, seq});
  });
}

void BatchService::note_refused(tensor::Entries sample) {
  intake::TimeCounts times = intake::count_times(sample);
  const intake::Batch batch = intake::make_batch({}, {}, std::move(sample), times, {});
  env_.locked([&]() LOCKED { intake_.note_refused_cells(batch); });
}

serve::Acknowledgement BatchService::put(const std::string& producer, uint64_t seq,
                                         tensor::Entries entries, Form form,
                                         std::optional<ledger::CursorMove> move, Packed packed) {
  const auto [times_matter, schema] = locked(env_, [&]() LOCKED {
    readiness_.await_arrival();
    if (move) move->taken_after = ledger_.state().latest_version();
    return std::pair(window_.matters(), ledger_.state().founding.settings->schema);
  });
  const uint32_t rows_digest =
      schema.are_bins(entries.keys.back()) ? 0 : intake::digest_rows(entries);
  schema.bin_times(entries.keys.back());
  intake::TimeCounts times = times_matter ? intake::count_times(entries) : intake::TimeCounts();
  const auto [horizon, level] = locked(env_, [&]() LOCKED {
    const auto last = window_.horizon(times);
    return std::pair(last, ledger_.state().roster.protocol());
  });
  intake::LabelSample sample{known_labels_};
  intake::Batch made = intake::make_batch({producer, seq}, std::move(move), std::move(entries),
                                          times, horizon, &sample, level >= kLevel9);
  made.stub.rows.digest = rows_digest;
  made.stub.rows.form = form;
  packed(made.entries.size());
  return locked(env_, [&]() LOCKED {
    readiness_.await_intake();
    const ledger::Admission batch = admit(std::move(made), sample.hashes);
    const intake::Window::Late late = window_.count_late(times, batch.version);
    const uint64_t ahead = batch.rows.ahead_of_clock;
    return serve::Acknowledgement{batch.entries, batch.version,
                                  std::min(late.for_window + ahead, batch.entries), ahead,
                                  std::min(late.for_history + ahead, batch.entries)};
  });
}

ledger::Admission BatchService::admit(intake::Batch batch, std::span<const uint64_t> sample) {
  const ledger::Published* latest = ledger_.state().latest();
  const Key start = latest != nullptr ? latest->figures.window_start.value_or(Key()) : Key();
  batch.known_labels.value = batch.labels.value * known_labels_.known_share(sample, start.low);
  const uint64_t time = batch.time;
  const ledger::Admission admission = intake_.put(std::move(batch));
  known_labels_.note_admitted(sample, time);
  return admission;
}

std::vector<ledger::Account> BatchService::receipts(const std::string& producer) {
  return locked(env_, [&]() LOCKED {
    readiness_.await_arrival();
    ledger_.confirm();
    return ledger_.producers().accounts(producer);
  });
}

std::vector<std::string> BatchService::producers(const std::string& prefix,
                                                 const std::string& after) {
  return locked(env_, [&]() LOCKED {
    if (after.empty()) {
      readiness_.await_arrival();
      ledger_.confirm();
    }
    return ledger_.producers().names(prefix, after, kNamesAtOnce);
  });
}

ledger::CursorPage BatchService::cursors(const ledger::CursorQuery& query) {
  return locked(env_, [&]() LOCKED {
    readiness_.await_arrival();
    ledger_.confirm();
    ledger::CursorPage page = ledger_.state().cursors.list(query);
    page.epoch = ledger_.consensus().lineage().back() + ledger_.state().backups.restored_from;
    if (const ledger::Published* const latest = ledger_.state().latest()) {
      page.history_start = latest->stored_start();
      page.complete_from = ledger_.state().retention.complete_from(*latest);
    }
    return page;
  });
}

}  // namespace tidecp::node
