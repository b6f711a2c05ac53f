#include "bench/factors.h"

#include <absl/container/flat_hash_map.h>

#include <Eigen/Core>
#include <mutex>

#include "base/bytes.h"
#include "base/parallel.h"
#include "flows/schema.h"

namespace tidecp::bench {
namespace {

using flows::kFlowModes;
using Index = std::array<uint32_t, kFlowModes>;
using RowMajor = Eigen::Matrix<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

constexpr uint64_t kMostEntriesKept = 60'000'000;
constexpr size_t kShards = 256;

// The entries of some cells, by their rows in the factors.
struct Shard {
  std::mutex mutex;
  std::vector<std::pair<Index, float>> entries;
};

void regenerate(const generator::Stream& stream, uint64_t batches, uint64_t one_in,
                const std::vector<Factor>& factors, std::vector<Shard>& shards) {
  std::array<absl::flat_hash_map<Key, uint32_t>, kFlowModes> rows;
  parallel_for(kFlowModes, [&](size_t mode, int) {
    for (const Key label : factors[mode].labels) rows[mode].emplace(label, rows[mode].size());
  });
  parallel_for(batches, [&](size_t number, int) {
    const tensor::Entries batch = stream.batch(number);
    for (size_t i = 0; i < batch.size(); ++i) {
      uint64_t cell = 0;
      for (const auto& keys : batch.keys) cell = hash(keys[i], cell);
      if (cell / kShards % one_in != 0) continue;
      Index index;
      for (int mode = 0; mode < kFlowModes; ++mode) {
        const auto row = rows[mode].find(batch.keys[mode][i]);
        if (row == rows[mode].end()) {
          const flows::Schema schema;
          throw Error(Code::kNotFound, "{} {} was sent, and has no row", schema.mode_name(mode),
                      schema.format_label(mode, batch.keys[mode][i]));
        }
        index[mode] = row->second;
      }
      Shard& shard = shards[cell % kShards];
      const std::lock_guard lock(shard.mutex);
      shard.entries.emplace_back(index, batch.counts[i]);
    }
  });
}

// |M|^2 = w' (* A' A) w
double model_energy(const Eigen::VectorXd& weights, const std::vector<Factor>& factors) {
  constexpr size_t kBlockRows = 4096;
  const Eigen::Index rank = weights.size();
  Eigen::MatrixXd product = Eigen::MatrixXd::Ones(rank, rank);
  for (const Factor& factor : factors) {
    Eigen::MatrixXd gram = Eigen::MatrixXd::Zero(rank, rank);
    for (size_t row = 0; row < factor.labels.size(); row += kBlockRows) {
      const size_t rows = std::min(kBlockRows, factor.labels.size() - row);
      const Eigen::MatrixXd block =
          RowMajor::Map(factor.rows.data() + row * rank, rows, rank).cast<double>();
      gram += block.transpose() * block;
    }
    product.array() *= gram.array();
  }
  return weights.dot(product * weights);
}

}  // namespace

Factor download_factor(client::Connection& node, const VersionDocument& version, int mode) {
  const flows::Schema schema;
  const auto fetch = [&](std::string_view format) {
    client::Response response = node.get(fmt::format(
        "/v1/versions/{}/factors/{}?format={}", version.version, schema.mode_name(mode), format));
    response.require_success();
    return std::move(response.body);
  };
  Factor factor;
  const Bytes labels = fetch("labels");
  for (size_t at = 0, end = 0; (end = labels.find('\n', at)) != labels.npos; at = end + 1) {
    factor.labels.push_back(schema.parse_label(mode, BytesView(labels).substr(at, end - at)));
  }
  const Bytes npy = fetch("npy");
  factor.rows.resize(factor.labels.size() * version.weights.size());
  const size_t header_bytes = npy.size() < 10 ? 10 : 10 + uint8_t(npy[8]) + 256 * uint8_t(npy[9]);
  if (npy.size() != header_bytes + factor.rows.size() * sizeof(float)) {
    throw Error(Code::kCorrupt, "the {} factor does not have a row for each label",
                schema.mode_name(mode));
  }
  npy.copy(reinterpret_cast<char*>(factor.rows.data()), npy.npos, header_bytes);
  return factor;
}

uint64_t download_checksum(client::Connection& node, std::string_view target) {
  constexpr size_t kBlockBytes = 1 << 20;  // Pieces differ between downloads, and blocks do not.
  uint64_t sum = 0;
  Bytes pending;
  node.download(target,
                [&](BytesView piece) {
                  for (pending += piece; pending.size() >= kBlockBytes;
                       pending.erase(0, kBlockBytes)) {
                    sum = checksum(BytesView(pending).substr(0, kBlockBytes), sum);
                  }
                })
      .require_success();
  return checksum(pending, sum);
}

RecomputedFit recompute_fit(const generator::Stream& stream, uint64_t batches,
                            tensor::Values values, const std::vector<double>& weights,
                            const std::vector<Factor>& factors) {
  const uint64_t one_in = 1 + stream.entries_before(batches) / kMostEntriesKept;
  std::vector<Shard> shards(kShards);
  regenerate(stream, batches, one_in, factors, shards);

  const size_t rank = weights.size();
  Eigen::ArrayXd energies = Eigen::ArrayXd::Zero(kShards);
  Eigen::ArrayXd products = Eigen::ArrayXd::Zero(kShards);
  parallel_for(kShards, [&](size_t shard, int) {
    absl::flat_hash_map<Index, double> counts;
    for (const auto& [index, count] : shards[shard].entries) counts[index] += count;
    for (const auto& [index, count] : counts) {
      double modelled = 0;
      for (size_t r = 0; r < rank; ++r) {
        double term = weights[r];
        for (int mode = 0; mode < kFlowModes; ++mode)
          term *= factors[mode].rows[index[mode] * rank + r];
        modelled += term;
      }
      const double value = tensor::value_of(values, count);
      energies[shard] += value * value;
      products[shard] += value * modelled;
    }
  });
  const double energy = one_in * energies.sum();
  const double residual = energy - 2.0 * one_in * products.sum() +
                          model_energy(Eigen::VectorXd::Map(weights.data(), rank), factors);
  return {1 - std::sqrt(std::max(residual, 0.0) / energy), one_in};
}

}  // namespace tidecp::bench
