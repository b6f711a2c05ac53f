#include "cluster/ledger/batch_page.h"

#include <algorithm>

#include "base/wire.h"

namespace tidecp::ledger {

void BatchPage::append(const Admission& batch) {
  if (size++ == 0) {
    first_seq = least_seq = greatest_seq = batch.seq;
    first_version = batch.version;
  }
  least_seq = std::min(least_seq, batch.seq);
  greatest_seq = std::max(greatest_seq, batch.seq);
  last_version = batch.version;

  wire::Writer writer;
  writer.put(static_cast<int64_t>(batch.seq - first_seq));
  writer.put(batch.version - first_version);
  writer.put(batch.entries);
  writer.put(batch.rows);
  writer.raw(&batch.digest, sizeof batch.digest);
  encoded += writer.take();
}

std::vector<Admission> BatchPage::batches() const {
  std::vector<Admission> all;
  all.reserve(kMostBatches);
  for (wire::Reader reader(encoded); !reader.rest().empty();) {
    Admission& batch = all.emplace_back();
    batch.seq = first_seq + static_cast<uint64_t>(reader.get<int64_t>());
    batch.version = first_version + reader.varint();
    batch.entries = reader.varint();
    batch.rows = reader.get<SentRows>();
    std::memcpy(&batch.digest, reader.raw(sizeof batch.digest).data(), sizeof batch.digest);
  }
  return all;
}

void append(std::vector<BatchPage>& pages, uint64_t period, const Admission& batch) {
  if (pages.empty() || pages.back().period != period ||
      pages.back().size == BatchPage::kMostBatches) {
    if (!pages.empty()) pages.back().encoded.shrink_to_fit();
    pages.push_back({.period = period});
  }
  pages.back().append(batch);
}

}  // namespace tidecp::ledger
