"""A job that joins the outputs of its inputs. Its first attempt declares one."""

from realmlog import Job

job = Job.from_environment()
if job.inputs:
    texts = [
        f"{item.partition}={item.path.read_text().strip()}"
        for item in job.inputs
        if item.path
    ]
    job.output_path.write_text(f"{job.parameters['day']}: {','.join(texts)}")
else:
    job.declare_missing_inputs([f"{job.realm}/reading/{job.parameters['day']}"])
