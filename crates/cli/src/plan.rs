//! `tailcut plan`. The model and the photos are timed here, so that the simulator needs no runtime.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use procfs_core::{CpuInfo, FromRead};
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;
use tailcut_bench::assets::inference_time;
use tailcut_bundle::Bundle;
use tailcut_core::Role;
use tailcut_photo::{Dataset, Photo, suits_a_lane};
use tailcut_runtime::{Device, Runtime, timing};
use tailcut_sim::plan;
use tailcut_sim::sizing::{Fleet, Photos, Question, Speed};

const MOST_PHOTOS: usize = 500;
/// Each has a copy of the model.
const MOST_AT_ONCE: usize = 8;
const FEWEST_PHOTOS: usize = 20;
/// For a machine with one core, where it cannot be measured.
const USUAL_SERIAL_SHARE: f64 = 0.1;
/// Between other work, real jobs took 1.07 to 1.26 times as long as in a loop (journal 4640).
const SLOWDOWN_ON_A_SERVER: f64 = 1.15;
const TIME_FOR_EACH: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[group(skip)]
#[command(mut_arg("workload", |it| it.required(false).required_unless_present("rate")))]
pub struct Args {
    #[command(flatten)]
    plan: plan::Args,
    /// Photos a second at peak. In place of a workload, this sizes a whole fleet for the `--bundle`.
    #[arg(long, value_parser = rate)]
    #[arg(conflicts_with_all = ["workload", "set", "seed", "policy", "int8_time", "jpeg_kb"])]
    rate: Option<f64>,
    /// With `--rate`: the time that a photo has.
    #[arg(long, default_value_t = 60, conflicts_with = "workload")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=60_000))]
    deadline_ms: u32,
    /// With `--rate`: photos like those that clients upload [default: clients send tensors].
    #[arg(long, value_name = "DIR", conflicts_with = "workload")]
    data: Option<PathBuf>,
}

fn rate(text: &str) -> Result<f64, &'static str> {
    let rate = text.parse().ok().filter(|it| (1.0..=1e8).contains(it));
    rate.ok_or("give photos a second, from 1 to 100000000")
}

pub fn run(mut args: Args) -> Result<()> {
    let Some(rate) = args.rate else {
        let scenario = &mut args.plan.scenario;
        if scenario.lacks_model_ms()? {
            let ms = milliseconds(inference_time(&scenario.assumptions.bundle()?, 1)?.cpu);
            eprintln!("taking {ms:.2} ms for an inference, as measured on one core here");
            scenario.model_ms = Some(Duration::from_secs_f64(ms / 1e3));
        }
        return plan::run(args.plan);
    };
    let scenario = &args.plan.scenario;
    let bundle = scenario.assumptions.bundle()?;
    let speed = match scenario.model_ms {
        Some(time) => Speed::on_one_core(milliseconds(time), 1.0),
        None => time_model(&bundle, rate, args.deadline_ms.into())?,
    };
    let manifest = bundle.manifest();
    let question = Question {
        rate,
        deadline_ms: args.deadline_ms.into(),
        most_missed: args.plan.missed,
        speed,
        photos: time_photos(&bundle, args.data.as_deref())?,
        settings: scenario.assumptions.settings(Default::default())?,
    };
    let answer = question.answer(!manifest.output.is_absent() && manifest.code.is_absent())?;
    let mut text = answer.to_string();
    if scenario.model_ms.is_none() {
        let name = processor_name().map(|it| format!(": {it}")).unwrap_or_default();
        text += &format!("\nThat holds for cores like this machine's{name}.");
    }
    if args.plan.json {
        let mut fields = json!(answer);
        fields["text"] = text.into();
        println!("{fields}");
        return Ok(());
    }
    println!("{text}");
    if let Some(Fleet { server_cores, .. }) = answer.fleet_with_parity {
        println!(
            "With a parity model, which `tailcut tune` tries, {server_cores} server cores may do."
        );
    }
    Ok(())
}

fn time_model(bundle: &Bundle, rate: f64, deadline_ms: f64) -> Result<Speed> {
    let cores = std::thread::available_parallelism()?.get();
    let alone = inference_time(bundle, 1)?.cpu;
    // Busy cores slow each other, so as many run at once as would on a server.
    let at_once = ((rate * alone.as_secs_f64()).ceil() as usize).min(cores).clamp(1, MOST_AT_ONCE);
    let one_core_ms =
        milliseconds(if at_once > 1 { inference_time(bundle, at_once)?.cpu } else { alone });
    let mut speed = Speed::on_one_core(one_core_ms, SLOWDOWN_ON_A_SERVER);
    if one_core_ms > deadline_ms / 4.0 {
        let mut runtime = timing::load(bundle)?;
        speed.needs_threads = !runtime.can_share(Role::Model);
        speed.serial_share = Some(match cores.min(4) {
            1 => USUAL_SERIAL_SHARE,
            width => serial_share(bundle, &mut runtime, width as u8)?,
        });
    }
    Ok(speed)
}

/// Whatever else runs here can only make it look larger, so the least of a few tries counts.
fn serial_share(bundle: &Bundle, runtime: &mut Runtime, width: u8) -> Result<f64> {
    let device = Device { inference_threads: usize::from(width).try_into()?, ..Device::ONE_CORE };
    let threaded = (!runtime.can_share(Role::Model)).then(|| Runtime::open(bundle, device));
    let mut threaded = threaded.transpose()?;
    let (mut alone, mut shared, start) = (Duration::MAX, Duration::MAX, Instant::now());
    while start.elapsed() < TIME_FOR_EACH {
        alone = alone.min(timing::of_model(bundle, runtime)?);
        shared = shared.min(match &mut threaded {
            Some(threaded) => timing::at_width(bundle, threaded, 1),
            None => timing::at_width(bundle, runtime, width),
        }?);
    }
    let width = f64::from(width);
    Ok(((width * shared.div_duration_f64(alone) - 1.0) / (width - 1.0)).clamp(0.0, 1.0))
}

fn time_photos(bundle: &Bundle, data: Option<&Path>) -> Result<Photos> {
    let (manifest, kb) = (bundle.manifest(), |bytes: usize| bytes as f64 / 1e3);
    let (row_kb, output_kb) = (kb(manifest.input.size().values()), kb(4 * manifest.output.classes));
    let dataset = data.map(|dir| Dataset::open(dir, bundle)).transpose()?;
    let Some(dataset) = dataset.filter(|it| it.path(0).is_some()) else {
        let upload_kb = kb(manifest.input.row_bytes());
        return Ok(Photos { upload_kb, job_kb: row_kb + output_kb, ..Photos::default() });
    };
    let cpu_ms = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).map(milliseconds);
    let (mut sum, start) = (Photos::default(), Instant::now());
    for path in dataset.shuffled(MOST_PHOTOS).filter_map(|index| dataset.path(index)) {
        if sum.delays_ms.len() >= FEWEST_PHOTOS && start.elapsed() > TIME_FOR_EACH {
            break;
        }
        let Ok(file) = std::fs::read(path) else { continue };
        let Ok(photo) = Photo::of(bundle, &file) else { continue };
        let (is_apart, before, began) = (photo.is_decoded_apart(), cpu_ms()?, Instant::now());
        if photo.decode().is_err() {
            continue;
        }
        // Another process's CPU is not on this thread's clock.
        let ms = if is_apart { milliseconds(began.elapsed()) } else { cpu_ms()? - before };
        let (sent_kb, lane_ms, frontend_ms) =
            if suits_a_lane(bundle, &file) { (kb(file.len()), ms, 0.0) } else { (row_kb, 0.0, ms) };
        sum.upload_kb += kb(file.len());
        sum.job_kb += sent_kb + output_kb;
        sum.lane_ms += lane_ms;
        sum.frontend_ms += frontend_ms;
        sum.delays_ms.push(frontend_ms);
    }
    let count = sum.delays_ms.len() as f64;
    ensure!(count > 0.0, "none of the photos in `--data` can be read");
    for total in [&mut sum.upload_kb, &mut sum.job_kb, &mut sum.lane_ms, &mut sum.frontend_ms] {
        *total /= count;
    }
    sum.delays_ms.sort_by(f64::total_cmp);
    Ok(sum)
}

fn processor_name() -> Option<String> {
    Some(CpuInfo::from_file("/proc/cpuinfo").ok()?.model_name(0)?.into())
}

fn milliseconds(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}
